# Lends a runner's idle cycles for the length of a job. Copy the first and the last step into a job.
# The runner needs sparecast and ffmpeg. Use it only for trusted code: the job's other steps run as
# the same user, so they can read the join token and the streams.
name: Build
on: push
permissions:
  contents: read
jobs:
  build:
    runs-on: self-hosted
    steps:
      - name: Start a Sparecast worker
        continue-on-error: true
        env:
          SERVERS: ${{ vars.SPARECAST_SERVERS }}
          CA_CERTIFICATE: ${{ vars.SPARECAST_CA_CERTIFICATE }}
          SPARECAST_JOIN_TOKEN: ${{ secrets.SPARECAST_JOIN_TOKEN }}
        run: |
          cd "$RUNNER_TEMP"
          printf '%s\n' "$CA_CERTIFICATE" > sparecast-ca.crt
          sparecast worker --server "$SERVERS" --ca-file sparecast-ca.crt > sparecast.log 2>&1 &
          echo $! > sparecast.pid

      - uses: actions/checkout@v4
      - run: make test

      - name: Stop the Sparecast worker
        if: always()
        continue-on-error: true
        run: |
          cd "$RUNNER_TEMP"
          worker_pid=$(cat sparecast.pid)
          kill "$worker_pid" && timeout 6 tail --pid "$worker_pid" --follow /dev/null
          tail --lines 20 sparecast.log
