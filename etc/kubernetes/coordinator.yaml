# One coordinator node in each zone. Each uses the credentials that have its pod's name.
apiVersion: v1
kind: Service
metadata: {name: coordinator}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: tipfleet, role: coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator}
spec:
  replicas: 3
  serviceName: coordinator
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: tipfleet, role: coordinator}}
  template:
    metadata: {labels: {app: tipfleet, role: coordinator}}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tipfleet, role: coordinator}}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      initContainers:
        # Prepares an empty disk only while the ConfigMap new-fleet exists. Later, a node with an empty disk copies the others' log.
        - name: create
          image: tipfleet
          command:
            - sh
            - -ec
            - |
              if [ -n "$NEW_FLEET" ] && [ ! -e /var/lib/tipfleet/coordinator/raft.log ]; then
                cd "/etc/tipfleet/$HOSTNAME"
                tipfleet coordinator --config coordinator.conf --create
              fi
          env:
            - name: NEW_FLEET
              valueFrom: {configMapKeyRef: {name: new-fleet, key: create, optional: true}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: coordinator-0, mountPath: /etc/tipfleet/coordinator-0}
            - {name: coordinator-1, mountPath: /etc/tipfleet/coordinator-1}
            - {name: coordinator-2, mountPath: /etc/tipfleet/coordinator-2}
            - {name: data, mountPath: /var/lib/tipfleet}
      containers:
        - name: coordinator
          image: tipfleet
          command: [sh, -ec, 'cd "/etc/tipfleet/$HOSTNAME"; exec tipfleet coordinator --config coordinator.conf']
          env:
            - name: TIPFLEET_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports: [{name: https, containerPort: 7100}]
          readinessProbe: {httpGet: {path: /health/ready, port: 7100, scheme: HTTPS}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /health/live, port: 7100, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 30}
          resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: coordinator-0, mountPath: /etc/tipfleet/coordinator-0}
            - {name: coordinator-1, mountPath: /etc/tipfleet/coordinator-1}
            - {name: coordinator-2, mountPath: /etc/tipfleet/coordinator-2}
            - {name: data, mountPath: /var/lib/tipfleet}
      volumes:
        - {name: coordinator-0, secret: {secretName: coordinator-0}}
        - {name: coordinator-1, secret: {secretName: coordinator-1}}
        - {name: coordinator-2, secret: {secretName: coordinator-2}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tipfleet, role: coordinator}}
