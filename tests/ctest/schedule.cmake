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

# How many of its pool's eight slots a real-time test takes. The first match counts.
function(cores_of name result)
  set(cores 0)
  if(name IN_LIST browser_scripts OR name MATCHES "^lab.(ProcessMode|Machines)|^system.*SharedUplink"
     OR name MATCHES "^product.(strangers|ladder_inputs|api_standby|demo|safety_net)$")
    set(cores 8)  # Browsers; a shaped mesh or line; seven attackers beside an event; many events at once.
  elseif(name MATCHES "^product.(audience_figures|relay|transcoder|last_pictures|two_server_encoder)$"
         OR (prefix AND name MATCHES "^product\\."))
    set(cores 4)
  elseif(name MATCHES "^(product|system|http|ingest|net|os|past|roles)\\.|^lab.(Feeder|Spawn|Tunnel)|^archive.Queueing"
         OR name MATCHES "^standby.(Etcd|HandoverRequest|Links|StandbyGauge|DiskWatch)")
    set(cores 2)
  endif()
  set(${result} ${cores} PARENT_SCOPE)
endfunction()

# The sanitizers make a simulation 13 times slower. Other stories run the same code as these.
set(longest_stories
  Overload.IsShedAndAll Overload.JoinersGetTheirTurn Alarmists.DoNotTurnMixingOff/200 Strain.HostsThatAreShortOfCpu
  Stalls.TheTopOfEveryLane Stalls.AHiccupEverywhere Stalls.ViewersComeBackFromPauses Pests.FalseDeadlines Gang.ThatCameFirst
  Succession.NoSegmentIsLostWhenEveryRootLeaves Succession.NoSegmentIsLostWhenEveryRootCrashes Small/Stuffing AFullEdgeServesEveryCrowd)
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
  endif()

  # The widest start first, and the longest among equals.
  if(cores)
    math(EXPR cost "100 * ${cores}")
    if(name MATCHES "^product.(${longest_scripts})$")
      math(EXPR cost "${cost} + 90")
    elseif(name MATCHES "^product\\.")
      math(EXPR cost "${cost} + 50")
    endif()
    set_tests_properties("${test}" PROPERTIES COST ${cost})
  elseif(name MATCHES "${longest_stories}|^stories.shuffle|FullEdge")
    set_tests_properties("${test}" PROPERTIES COST 30 TIMEOUT 2400)  # Minutes alone, and they run beside compilers.
  elseif(name MATCHES "^join.(PackedGap|Trial|Order|GapJoin)")
    set_tests_properties("${test}" PROPERTIES COST 30 TIMEOUT 1200)
  elseif(name MATCHES "^stories\\.|^standby.Failover")
    set_tests_properties("${test}" PROPERTIES COST 10 TIMEOUT 1200)
  endif()

  # CI keeps folders in memory. These meet a real fsync, one after another, so they begin at once.
  if(name MATCHES "^product.(standby|two_server_encoder|received_input|export)$|^system.OriginRestart")
    set_tests_properties("${test}" PROPERTIES ENVIRONMENT_MODIFICATION TMPDIR=set:/var/tmp RESOURCE_LOCK disk COST 1000)
  endif()

  # Of the random failovers, the first two batches in twelve stay.
  if(prefix AND (name MATCHES "${longest_stories}|Faults.BreakNoPromise/([2-9]|1[0-9])"
                 OR (name MATCHES "^product\\." AND NOT name MATCHES "^product.(${sanitized_scripts})$")))
    list(APPEND labels long)
  endif()
  set_tests_properties("${test}" PROPERTIES LABELS "${labels}")
endforeach()
