#!/bin/bash
# Runs one stage's matches through the API. It needs curl, jq and FFmpeg, which stands in for the encoder.
#
#   TOKEN=... matchday.sh API [STANDBY_API] < schedule
#
# Each line of the schedule has a video file and a title. For each match it prints the recording's number and the title.
# It goes on if a recording has holes, FFmpeg fails or one of two servers is away, and then exits with 1.
# No End is confirmed while a server is away, so those with holes are repeated after the last match.
# A server counts as away if it has not carried out a request in PATIENCE seconds, by default 300.
set -euo pipefail
servers=("$@") unconfirmed=()

# ask SERVER METHOD PATH [JSON]. Every request is safe to repeat, and only 200 means that it is done.
# An event with holes has ended too, and the next match must not wait for it.
ask() {
  local answer unanswered=0 deadline=$((SECONDS + ${PATIENCE:-300}))
  until [[ ${answer:-} = *200 || ${answer:-} = *'"holes"'*202 ]]; do
    ((SECONDS <= deadline)) || { echo "$2 $1/$3 is not done: ${answer:-}" >&2; return 1; }
    answer=$(curl -sS --fail-with-body -m 30 --retry-max-time 40 --retry 5 --retry-connrefused -w '%{http_code}' --oauth2-bearer "$TOKEN" -X "$2" ${4:+--json "$4"} "$1/$3") ||
      [[ $? = 5[26] && $((++unanswered)) -le 5 ]] || # The server has closed the connection, as in a restart.
      { echo "$2 $3: $answer" >&2; return 1; }
  done
  grep . <<<"${answer%???}" | tail -n 1
}

# tell_holes URL EVENT. It fails if there are none.
tell_holes() { jq -er --arg at "$1" '.holes // empty | "\($at): \(.)"' <<<"$2" >&2; }

# reach METHOD PATH. One server passes an order on to the other, but only each can say that it has carried it out.
reach() {
  reached=()
  for server in "${servers[@]}"; do
    said=$(ask "$server" "$1" "$2") || { status=1; continue; }
    event=$said reached+=("$server")
    if tell_holes "$server/$2" "$event"; then unconfirmed+=("$server $2"); fi
  done
  ((${#reached[@]}))
}

# ask_any METHOD PATH [JSON]
ask_any() {
  for server in "${servers[@]}"; do ask "$server" "$@" && return; done
  return 1
}

while read -r video title || [[ $video ]]; do
  title=${title%$'\r'} video=${video%$'\r'}
  [[ $video ]] || continue
  while id=$(ask_any GET status | jq '.event | if .state == "ended" then .id + 1 else .id end') || exit; ((id == 0)); do sleep 1; done
  ask_any PATCH page "$(jq -n --arg title "$title" '{$title}')" >/dev/null
  reach PUT "events/$id"

  # A key for each match keeps the last match's crew off the air.
  key=$(od -An -N12 -tx1 /dev/urandom | tr -d ' ')
  outputs=
  for server in "${reached[@]}"; do
    ask "$server" PUT stream-key "{\"key\": \"$key\"}" >/dev/null
    rtmp=$(ask "$server" GET status | jq -r '.addresses[] | select(.label == "OBS server").text')
    outputs+="${outputs:+|}[f=flv:onfail=ignore]$rtmp/$key"
  done
  ffmpeg -nostdin -v error -re -i "$video" -map 0 -c copy -tag:v 7 -tag:a 10 -f tee "$outputs" || status=1

  reach POST "events/$id/end"
  echo "$(jq .recording <<<"$event") $title"
done

for end in "${unconfirmed[@]}"; do
  read -r server path <<<"$end"
  event=$(ask "$server" POST "$path") && ! tell_holes "$server/$path" "$event" && continue
  echo "$server/$path is not confirmed. Start any server that is away, and repeat it" >&2
  status=1
done
exit "${status:-0}"
