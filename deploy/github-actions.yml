# For a repository with policy.mr, the scripts of deploy/ci in ci/, and the client bundle from `metaroute cluster init`
# in cluster/. An inventory in network/ is judged and deployed with the policy.
# The runners need `metaroute`, `git`, `gh` and a route to the controllers.
#
# A pull request can edit this file, so two settings outside it protect the deploy token:
# - Limit the environment `routing`, which holds METAROUTE_DEPLOY_TOKEN, to the branch main.
# - Limit the runner group `routing-deploy` to this workflow at refs/heads/main, and give it machines of its own.
#   If your plan lacks that setting, run the rollout job from a repository that takes no pull requests.
name: routing policy
on:
  pull_request:
  push:
    branches: [main]
permissions:
  contents: read
env:
  METAROUTE_CLUSTER: cluster/cluster.toml
jobs:
  verify:
    if: github.event_name == 'pull_request'
    runs-on:
      group: routing-verify
    permissions:
      contents: read
      pull-requests: write
    steps:
      - uses: actions/checkout@v4
      - run: metaroute verify policy.mr ${{ hashFiles('network/routers.csv') && '--network network' }} --markdown "$RUNNER_TEMP/report.md"
        env:
          METAROUTE_TOKEN: ${{ secrets.METAROUTE_VERIFY_TOKEN }}
      - id: upload
        if: ${{ !cancelled() }}
        uses: actions/upload-artifact@v4
        with:
          name: report-${{ github.run_attempt }}
          path: ${{ runner.temp }}/report.md
          if-no-files-found: ignore
      - if: ${{ !cancelled() && steps.upload.outputs.artifact-url }}
        shell: bash
        run: |
          if [ -s "$RUNNER_TEMP/report.md" ]; then
            ci/format-comment "$RUNNER_TEMP/report.md" "$REPORT_URL" | gh pr comment "$NUMBER" --body-file -
          fi
        env:
          GH_TOKEN: ${{ github.token }}
          NUMBER: ${{ github.event.number }}
          REPORT_URL: ${{ steps.upload.outputs.artifact-url }}
  rollout:
    if: github.event_name == 'push'
    runs-on:
      group: routing-deploy
    environment: routing
    concurrency: rollout
    steps:
      # Jobs run one at a time but in any order, and old ones can be rerun. Each therefore deploys the head of main.
      - uses: actions/checkout@v4
        with:
          ref: refs/heads/main
      - run: ci/roll-out policy.mr
        env:
          METAROUTE_TOKEN: ${{ secrets.METAROUTE_DEPLOY_TOKEN }}
