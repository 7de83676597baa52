apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [relay.yaml]
images:
  - {name: lodestone, newName: registry.example.net/lodestone, newTag: latest}
