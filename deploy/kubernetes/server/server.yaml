# One server. It needs the Secret lodestone-server and the ConfigMap lodestone-fleet; see docs/deployment.md.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lodestone-server}
spec:
  # One identity runs in one place, so never raise this number.
  replicas: 1
  serviceName: lodestone-server
  selector:
    matchLabels: {app.kubernetes.io/name: lodestone-server}
  template:
    metadata:
      labels: {app.kubernetes.io/name: lodestone-server}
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
      containers:
        - name: server
          image: lodestone
          args: [server, run, --json, --listen-host=0.0.0.0, --dir=/etc/lodestone, --data-dir=/var/lib/lodestone/data]
          ports:
            - {name: wallet-udp, containerPort: 7400, protocol: UDP}
            - {name: wallet-tcp, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: status, containerPort: 7402}
          # A catch-up may take long, and a restart would only repeat it, so liveness does not use /readyz.
          livenessProbe: {httpGet: {path: /healthz, port: status}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: status}, timeoutSeconds: 5}
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/lodestone, readOnly: true}
            - {name: data, mountPath: /var/lib/lodestone}
            - {name: snapshots, mountPath: /var/backups/lodestone}
        # It reaches the server's control socket through the pod's /dev/shm. The server writes the snapshot.
        - name: snapshot
          image: lodestone
          command: [sh, -c]
          args:
            - |
              trap exit TERM
              while :; do
                until curl --silent --fail --noproxy '*' --output /dev/null http://127.0.0.1:7402/readyz; do sleep 1; done
                delay=21600
                lodestone server snapshot --json --dir=/etc/lodestone --data-dir=/var/lib/lodestone/data \
                  --keep=2 /var/backups/lodestone/snapshots || delay=600
                sleep $delay & wait $!
              done
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/lodestone, readOnly: true}
            - {name: data, mountPath: /var/lib/lodestone}
      volumes:
        - name: configuration
          projected:
            defaultMode: 0440
            sources: [{secret: {name: lodestone-server}}, {configMap: {name: lodestone-fleet}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOncePod], resources: {requests: {storage: 8Gi}}}
    - metadata: {name: snapshots}
      spec: {accessModes: [ReadWriteOncePod], resources: {requests: {storage: 10Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: lodestone-server}
spec:
  type: LoadBalancer
  # A server becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  # The server limits its clients by their addresses.
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: lodestone-server}
  ports:
    - {name: wallet-udp, port: 7400, targetPort: wallet-udp, protocol: UDP}
    - {name: wallet-tcp, port: 7400, targetPort: wallet-tcp}
    - {name: peer, port: 7401, targetPort: peer}
    - {name: status, port: 7402, targetPort: status}
