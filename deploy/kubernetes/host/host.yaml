# A host on PostgreSQL: one active daemon and one standby. It needs the Secrets lodestone-host and lodestone-host-tls,
# and the ConfigMaps lodestone-host and lodestone-fleet; see docs/deployment.md.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lodestone-host}
spec:
  replicas: 2
  serviceName: lodestone-host-daemons
  # The standby is never ready, so an ordered start or a rolling update would wait forever.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: lodestone-host}
  template:
    metadata:
      labels: {app.kubernetes.io/name: lodestone-host}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: lodestone-host}
      initContainers:
        # The daemon's directory must be writable, and links follow a changed Secret or ConfigMap.
        - name: link-files
          image: lodestone
          command: [sh, -ec]
          args:
            - |
              install -d -m 700 /var/lib/lodestone-host/daemon
              ln -sf /etc/lodestone/host.key /etc/lodestone/fleet.toml /var/lib/lodestone-host/daemon
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/lodestone-host}
      containers:
        - name: host
          image: lodestone
          args:
            - wallet
            - serve
            - --json
            - --dir=/var/lib/lodestone-host/daemon
            - --listen=0.0.0.0:7480
            - --allow-host=$(ALLOWED_HOSTS),$(POD_IP)
            - --tls-cert=/etc/lodestone/tls.crt
            - --tls-key=/etc/lodestone/tls.key
            - --token-file=/etc/lodestone/api.token
            - --metrics-token-file=/etc/lodestone/metrics.token
            - --backup-token-file=/etc/lodestone/backup.token
            - --database=$(DATABASE_URL)
            - --database-password-file=/etc/lodestone/database.password
          envFrom:
            - configMapRef: {name: lodestone-host}
          env:
            # Prometheus scrapes a pod by its address.
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: https, containerPort: 7480}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          # The period adds to the time of a failover.
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}, periodSeconds: 1, failureThreshold: 2}
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/lodestone, readOnly: true}
            - {name: state, mountPath: /var/lib/lodestone-host}
      volumes:
        - name: configuration
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: lodestone-host}
              - secret: {name: lodestone-host-tls}
              - configMap: {name: lodestone-fleet}
  # Each daemon remembers the highest commit here, which reveals a database that has lost some.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 2Gi}}}
---
# It leads to the active daemon.
apiVersion: v1
kind: Service
metadata: {name: lodestone-host}
spec:
  selector: {app.kubernetes.io/name: lodestone-host}
  ports:
    - {name: https, port: 7480, targetPort: https}
---
# It lists both daemons, for Prometheus.
apiVersion: v1
kind: Service
metadata: {name: lodestone-host-daemons}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: lodestone-host}
  ports:
    - {name: https, port: 7480, targetPort: https}
