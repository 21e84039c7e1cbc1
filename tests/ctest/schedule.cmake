# How each test may share the machine. ctest reads this once it has found the tests (journal/ci.md).
#   realtime  The test depends on the wall clock, so it runs after the compilers, in a pool of cores with room for it.
#   virtual   Load cannot change the test's result, so it may run beside compilers.
#   long      Only `make sanitize` runs the test under the sanitizers. The plain build always runs it.
cmake_policy(VERSION 3.25)
set(prefix "@prefix@")
set(browser_scripts "@browser_scripts@")
set(tests "@other_tests@")
foreach(area IN ITEMS @areas@)
  list(APPEND tests ${${area}_tests_TESTS})
endforeach()

# The slots of a pool that a real-time test takes: about twice the cores that it uses on average. The first match counts.
function(cores_of name result)
  set(cores 0)
  if(name MATCHES "^lab.ProcessMode.ASmallMesh|^system.*SharedUplink|^product.(strangers|watch_page|page_ladder_faults|page_menus|ladder_inputs|carry)$")
    set(cores 3)  # A shaped mesh or line; seven attackers beside an event; several browsers; six events at once.
  elseif(name IN_LIST browser_scripts OR name MATCHES "^lab.(ProcessMode|Machines)"
         OR name MATCHES "^product.(audience_figures|demo|relay|safety_net|transcoder|last_pictures|api_standby|two_server_encoder)$")
    set(cores 2)
  elseif(name MATCHES "^(product|system)\\.")
    set(cores 1)
  elseif(name MATCHES "^(http|ingest|net|os|roles)\\.|^standby.(Etcd|HandoverRequest|Links|StandbyGauge|DiskWatch)"
         OR name MATCHES "^lab.(Feeder|Spawn)|^archive.Queueing")
    set(cores 1)
  endif()
  set(${result} ${cores} PARENT_SCOPE)
endfunction()

# The sanitizers make a simulation 13 times slower. Other stories run the same code as these.
set(longest_stories
  Overload.IsShedAndAll Overload.JoinersGetTheirTurn Alarmists.DoNotTurnMixingOff/200 Strain.HostsThatAreShortOfCpu
  Stalls.TheTopOfEveryLane Stalls.AHiccupEverywhere Stalls.ViewersComeBackFromPauses Pests.FalseDeadlines Gang.ThatCameFirst
  Succession.NoSegmentIsLostWhenEveryRootLeaves Succession.NoSegmentIsLostWhenEveryRootCrashes Small/Stuffing)
list(JOIN longest_stories | longest_stories)

# Each takes over 100 s.
set(longest_scripts "safety_net|standby|standby_health|files_as_shown|true_picture|ingest|truth|held_up|watch_page|hls_input|carry")

# These scripts take real clients and bad input to the sanitized servers. `make sanitize` runs the others too.
set(sanitized_scripts
  bad_input odd_input senders files ways_in whip ladder mishaps srt ingest  # Input.
  api api_standby api_edge next_event export two_server_encoder standby  # The API, failover and the archive.
  edge edge_ladder edge_stages edge_trust relay tickets strangers  # Edges and trackers.
  edge_browser page_stream hls_relays rewind rewind_trust)  # WebRTC, the HTTP stream, HLS and rewind.
list(JOIN sanitized_scripts | sanitized_scripts)

foreach(test IN LISTS tests)
  string(REPLACE "sanitized." "" name "${test}")
  cores_of("${name}" cores)
  set(labels virtual)
  if(cores)
    set(labels realtime)
    set_tests_properties("${test}" PROPERTIES PROCESSORS ${cores} RESOURCE_GROUPS pools:${cores})
  else()
    # Only against a hang: beside the compilers, a test can take ten times as long as alone.
    set_tests_properties("${test}" PROPERTIES TIMEOUT 2400)
  endif()

  # CI keeps folders in memory. These meet a real fsync.
  if(name MATCHES "^product.(standby|two_server_encoder|received_input|export)$|^system.OriginRestart")
    set_tests_properties("${test}" PROPERTIES ENVIRONMENT_MODIFICATION TMPDIR=set:/var/tmp)
  endif()

  # The widest and the longest start first.
  if(name MATCHES "^product.(${longest_scripts})$")
    set_tests_properties("${test}" PROPERTIES COST 1000)
  elseif(name MATCHES "^product\\." OR cores GREATER 1)
    math(EXPR cost "100 * ${cores}")
    set_tests_properties("${test}" PROPERTIES COST ${cost})
  elseif(name MATCHES "${longest_stories}|^stories.shuffle|FullEdge.LetsNoViewerSkip")
    set_tests_properties("${test}" PROPERTIES COST 30)
  elseif(name MATCHES "^stories\\.|^standby.Failover")
    set_tests_properties("${test}" PROPERTIES COST 10)
  endif()

  # These allow no lost picture, and no hole of 20 ms in the audio. A shared host takes cores from a machine that is busy.
  if(name MATCHES "^product.(page_ladder_.*|page_menus)$")
    set_tests_properties("${test}" PROPERTIES RUN_SERIAL TRUE COST 2000)
  endif()

  # Of the random failovers, the first two batches in twelve stay.
  if(prefix AND (name MATCHES "${longest_stories}|Faults.BreakNoPromise/([2-9]|1[0-9])"
                 OR (name MATCHES "^product\\." AND NOT name MATCHES "^product.(${sanitized_scripts})$")))
    list(APPEND labels long)
  endif()
  set_tests_properties("${test}" PROPERTIES LABELS "${labels}")
endforeach()
