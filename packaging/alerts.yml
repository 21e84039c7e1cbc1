# Alert rules for Prometheus. List this file under rule_files, and scrape each role's --metrics address in a job
# named mixcast.
groups:
  - name: mixcast
    rules:
      - alert: MixcastDown
        expr: up{job="mixcast"} == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: MixcastUnhealthy
        expr: mixcast_healthy == 0 unless mixcast_resting == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not healthy. Its /healthz says why."

      - alert: MixcastNoInput
        expr: irate(mixcast_origin_published_segments_total[5m]) == 0 and mixcast_audience_viewers + mixcast_audience_http_viewers > 0 and mixcast_origin_acting == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Viewers are waiting, and the encoder sends nothing.

      - alert: MixcastViewersLate
        expr: mixcast_audience_on_time_ratio < 0.99 unless mixcast_audience_trouble == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Viewers play less than 99% of the video on time.

      - alert: MixcastViewersWaiting
        expr: mixcast_audience_playing_ratio < 0.9 and irate(mixcast_origin_published_segments_total[5m]) > 0 unless mixcast_audience_trouble == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Over a tenth of the viewers have no picture. The control room says why.

      - alert: MixcastNotReached
        expr: mixcast_reached_from_outside == 0 and irate(mixcast_origin_published_segments_total[5m]) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Video is on air, but nobody comes in from outside. Check the firewall, the router and --public.

      - alert: MixcastDiskFilling
        expr: mixcast_disk_time_left_seconds < 3600
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value | humanizeDuration }}, and that stops the show."

      - alert: MixcastTrackerLost
        expr: mixcast_origin_silent_trackers > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: A tracker does not answer the origin. The control room names it.

      - alert: MixcastRelayLost
        expr: mixcast_missing_relays > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: A relay that was named with --relay is not there.

      - alert: MixcastEdgesFull
        expr: mixcast_full_regions > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The edges of a region are nearly full. The control room says where to add one.

      - alert: MixcastLittleSlack
        expr: mixcast_audience_decode_age_slowest_seconds > 0.8 * mixcast_playback_delay_seconds
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Video reaches the slowest viewers only just in time. Add a relay, or lower the bitrate.

      - alert: MixcastUploadShort
        expr: mixcast_upload_supply_bytes_per_second < mixcast_upload_need_bytes_per_second
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The audience cannot carry this bitrate. Lower it, or add a relay.

      - alert: MixcastNoFailover
        expr: mixcast_failover_missing == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: No standby could take over. The control room says why.

      - alert: MixcastViewersWaiting
        expr: mixcast_audience_waiting_viewers > 0.01 * mixcast_audience_viewers
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: Upload is short, and viewers wait for a place. Add relays of mixcast_upload_shortfall_bytes_per_second.

      - alert: MixcastKeyframesFarApart
        expr: mixcast_input_keyframe_interval_seconds > 3
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Joiners wait too long for a picture. Set the encoder's keyframe interval to 1 s.

      - alert: MixcastAudioMissing
        expr: mixcast_input_missing_audio_tracks > 0
        for: 5s
        labels: { severity: warning }
        annotations:
          summary: The picture goes on, but an audio track has stopped. Check the encoder's audio source.

      - alert: MixcastPoison
        expr: increase(mixcast_viewer_poisoned_segments_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Someone sends {{ $labels.instance }} forged video. None of it is played."
