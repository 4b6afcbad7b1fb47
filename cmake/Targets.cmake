# How every library, test and benchmark of the project is declared.

function(spikemux_set_flags target)
  target_compile_features(${target} PUBLIC cxx_std_20)
  set_target_properties(${target} PROPERTIES CXX_EXTENSIONS OFF POSITION_INDEPENDENT_CODE ON)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  # A fused multiply-add rounds once, so results would depend on the processor.
  target_compile_options(${target} PRIVATE -ffp-contract=off -fno-math-errno -fno-semantic-interposition -Wall -Wextra
                                           $<$<BOOL:${SPIKEMUX_WERROR}>:-Werror>)
  if(SPIKEMUX_SANITIZE)
    target_compile_options(${target} PRIVATE -fsanitize=${SPIKEMUX_SANITIZE} -fno-sanitize-recover=all -g1)
    target_link_options(${target} PUBLIC -fsanitize=${SPIKEMUX_SANITIZE})
  endif()
  # These checks bring 100 MB of data, which a program without a fixed address has to relocate at every start.
  if(SPIKEMUX_SANITIZE MATCHES undefined)
    target_link_options(${target} PRIVATE $<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-no-pie>)
  endif()
endfunction()

# spikemux::NAME, from the .cpp files in and below this folder, less those that match EXCLUDE.
function(spikemux_add_library name)
  cmake_parse_arguments(arg "" "EXCLUDE" "PUBLIC;PRIVATE" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  if(arg_EXCLUDE)
    list(FILTER sources EXCLUDE REGEX ${arg_EXCLUDE})
  endif()
  add_library(spikemux_${name} STATIC ${sources})
  add_library(spikemux::${name} ALIAS spikemux_${name})
  set_target_properties(spikemux_${name} PROPERTIES EXPORT_NAME ${name})
  spikemux_set_flags(spikemux_${name})
  target_include_directories(spikemux_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                     $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
  target_link_libraries(spikemux_${name} PUBLIC ${arg_PUBLIC} PRIVATE ${arg_PRIVATE} fmt::fmt)
endfunction()

# ctest gets one slot for each core. A test that mostly waits takes one, and one that computes takes more.
# Those with the highest COST start first, and one that needs several slots starves unless it is among them.
function(spikemux_schedule test folder kind)
  set(slots_waiting 1)
  set(slots_computing 3)
  set_tests_properties(${test} PROPERTIES LABELS "${folder};${kind}" PROCESSORS ${slots_${kind}} ${ARGN})
endfunction()

# test_NAME, from the .cpp files in this folder, linked to the libraries that follow.
function(spikemux_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(test_${name} ${sources})
  spikemux_set_flags(test_${name})
  target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(test_${name} PRIVATE SPIKEMUX_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(test_${name} PRIVATE ${ARGN} fmt::fmt GTest::gmock GTest::gtest_main rapidcheck)
  set(label ${name})
  set(slots 1)
  if(name MATCHES "^(base|checkpoint|launch|protocol|transport)$")  # which have real timeouts
    set(slots 2)
  elseif(name MATCHES "^(dynamics|model|nestml|numerics|reference)$")  # which start no thread
    set(label ${name}_on_one_thread)
    if(SPIKEMUX_SANITIZE MATCHES thread)
      set_target_properties(test_${name} PROPERTIES EXCLUDE_FROM_ALL ON)
      return()
    endif()
  endif()
  # These take minutes under a sanitizer, and would end long after all others unless they start early.
  # One that needs two slots gets them only at the very start or at the end, so it goes before all others.
  set(long Conductances.OfAnySize* Replaying.TakesThousands* RandomModels.* Blocks.EqualTheReferenceOnEveryWay*
           *SlicesMeetingObstacles.* FreshLinks.*SlowPath PlacesOfCopies.AreThreeFromFourSites*)
  list(JOIN long : long)
  math(EXPR cost "200 * ${slots}")
  set(common DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${label} PROCESSORS ${slots} TIMEOUT 600)
  gtest_discover_tests(test_${name} TEST_FILTER "-${long}" ${common})
  gtest_discover_tests(test_${name} TEST_FILTER "${long}" ${common} COST ${cost})
endfunction()

function(spikemux_add_folders parent)
  foreach(folder ${ARGN})
    if(EXISTS ${PROJECT_SOURCE_DIR}/${parent}/${folder}/CMakeLists.txt)
      add_subdirectory(${parent}/${folder})
    endif()
  endforeach()
endfunction()

function(spikemux_add_every_folder parent)
  file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/${parent} ${parent}/*)
  spikemux_add_folders(${parent} ${folders})
endfunction()
