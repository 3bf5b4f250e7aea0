# A fleet in three zones. docs/operations.md has the steps, and says how far these files are tested.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [coordinator.yaml, feed.yaml, replica.yaml, gateway.yaml]
images:
  - {name: tipfleet, newName: registry.example/tipfleet, newTag: 0.9.0}
