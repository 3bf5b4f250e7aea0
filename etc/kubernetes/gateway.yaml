# One gateway in each zone. Point your ingress or load balancer at this Service.
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {app: tipfleet, role: gateway}
  ports: [{name: http, port: 8080}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: gateway}
spec:
  replicas: 3
  minReadySeconds: 10
  selector: {matchLabels: {app: tipfleet, role: gateway}}
  template:
    metadata: {labels: {app: tipfleet, role: gateway}}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # A lost zone's gateways may start in the other two.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tipfleet, role: gateway}}
      # The drain time must cover the balancer's delay in letting a pod go. Slow readers get 15 s after it.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: gateway
          image: tipfleet
          workingDir: /etc/tipfleet/gateway
          command: [tipfleet, gateway, --config, gateway.conf, --drain-time, 30s]
          env:
            - name: TIPFLEET_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /health/ready, port: 8080}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /health/live, port: 8080}, timeoutSeconds: 5, failureThreshold: 30}
          resources: {requests: {cpu: 1, memory: 2Gi}, limits: {memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: gateway, mountPath: /etc/tipfleet/gateway}
      volumes:
        - {name: gateway, secret: {secretName: gateway}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tipfleet, role: gateway}}
