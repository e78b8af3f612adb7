# Nine nodes. docs/containers.md says how to start them.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: forewarn
resources:
  - namespace.yaml
  - nodes.yaml
  - operator.yaml
  - services.yaml
images:
  - name: forewarn
    # The image that you have built and pushed.
    newName: forewarn
    newTag: 0.7.0
configMapGenerator:
  # Any setting of forewarn.toml, for every node. A change replaces the pods one at a time.
  - name: forewarn-settings
    literals:
      # The memory in nodes.yaml must be at least 1 GiB more.
      - FOREWARN__CACHE=4GiB
      # A pod with no CPU limit sees all of its machine's cores.
      - FOREWARN__WORKER_THREADS=8
      - FOREWARN__LOGGING__FORMAT=json
