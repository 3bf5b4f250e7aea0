# Two replicas in each zone. Scale them by threes. There is no processor limit, since throttling would stall queries.
apiVersion: v1
kind: Service
metadata: {name: replica}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tipfleet, role: replica}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: replica}
spec:
  replicas: 6
  serviceName: replica
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: tipfleet, role: replica}}
  template:
    metadata: {labels: {app: tipfleet, role: replica}}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tipfleet, role: replica}}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: replica
          image: tipfleet
          workingDir: /etc/tipfleet/replica
          command: [tipfleet, replica, --config, replica.conf]
          env:
            - name: TIPFLEET_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TIPFLEET_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIPFLEET_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports: [{name: http, containerPort: 7120}]
          readinessProbe: {httpGet: {path: /health/ready, port: 7120}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /health/live, port: 7120}, timeoutSeconds: 5, failureThreshold: 30}
          resources: {requests: {cpu: 1, memory: 4Gi}, limits: {memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: replica, mountPath: /etc/tipfleet/replica}
            - {name: data, mountPath: /var/lib/tipfleet}
      volumes:
        - {name: replica, secret: {secretName: replica}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 8Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: replica}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tipfleet, role: replica}}
