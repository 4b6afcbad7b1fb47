#include "launch/crew/crew.hpp"

#include "launch/crew/chief.hpp"
#include "launch/crew/member.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

int join_crew(const Request& request, const CrewOptions& options) {
  reserve_standard_streams();
  hold_signals();
  allow_many_descriptors();
  return request.host_options.index.value_or(0) == 0 ? be_chief(request, options)
                                                     : be_member(request, options);
}

}  // namespace spikemux::launch
