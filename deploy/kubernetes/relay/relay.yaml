# One relay. It needs the Secret lodestone-relay and the ConfigMap lodestone-fleet; see docs/deployment.md.
apiVersion: apps/v1
kind: Deployment
metadata: {name: lodestone-relay}
spec:
  # Each relay has its own key and address, so a second one needs its own Deployment and Service.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app.kubernetes.io/name: lodestone-relay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: lodestone-relay}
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
      initContainers:
        # The relay's directory must be writable, and links follow a changed Secret or ConfigMap.
        - name: link-files
          image: lodestone
          command: [sh, -ec, "ln -sf /etc/lodestone/*.toml /var/lib/lodestone-relay"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/lodestone, readOnly: true}
            - {name: state, mountPath: /var/lib/lodestone-relay}
      containers:
        - name: relay
          image: lodestone
          args: [relay, run, --json, --listen-host=0.0.0.0, --dir=/var/lib/lodestone-relay]
          ports:
            - {name: wallet-udp, containerPort: 7400, protocol: UDP}
            - {name: status, containerPort: 7402}
          livenessProbe: {httpGet: {path: /status.json, port: status}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: status}, timeoutSeconds: 5}
          resources:
            requests: {cpu: "2", memory: 1Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/lodestone, readOnly: true}
            - {name: state, mountPath: /var/lib/lodestone-relay}
      volumes:
        - {name: state, emptyDir: {}}
        - name: configuration
          projected:
            defaultMode: 0440
            sources: [{secret: {name: lodestone-relay}}, {configMap: {name: lodestone-fleet}}]
---
apiVersion: v1
kind: Service
metadata: {name: lodestone-relay}
spec:
  # Give it the fixed address of the relay's certificate, with your provider's annotation.
  type: LoadBalancer
  publishNotReadyAddresses: true
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: lodestone-relay}
  ports:
    - {name: wallet-udp, port: 7400, targetPort: wallet-udp, protocol: UDP}
