# Two feeds in different zones. Publishers post to https://feed-0.feed:7110 or https://feed-1.feed:7110.
apiVersion: v1
kind: Service
metadata: {name: feed}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tipfleet, role: feed}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: feed}
spec:
  replicas: 2
  serviceName: feed
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: tipfleet, role: feed}}
  template:
    metadata: {labels: {app: tipfleet, role: feed}}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tipfleet, role: feed}}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: feed
          image: tipfleet
          command: [sh, -ec, 'cd "/etc/tipfleet/$HOSTNAME"; exec tipfleet feed --config feed.conf']
          env:
            - name: TIPFLEET_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports: [{name: https, containerPort: 7110}]
          readinessProbe: {httpGet: {path: /health/ready, port: 7110, scheme: HTTPS}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /health/live, port: 7110, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 30}
          resources: {requests: {cpu: 1, memory: 4Gi}, limits: {memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: feed-0, mountPath: /etc/tipfleet/feed-0}
            - {name: feed-1, mountPath: /etc/tipfleet/feed-1}
            - {name: data, mountPath: /var/lib/tipfleet}
      volumes:
        - {name: feed-0, secret: {secretName: feed-0}}
        - {name: feed-1, secret: {secretName: feed-1}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 16Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: feed}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tipfleet, role: feed}}
