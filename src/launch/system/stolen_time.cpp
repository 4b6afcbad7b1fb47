#include "launch/system/stolen_time.hpp"

#include <sstream>

#include "launch/system/files.hpp"

namespace spikemux::launch {

CoreTime CoreTime::now() { return parse(read_file("/proc/stat").value_or("")); }

CoreTime CoreTime::parse(std::string_view text) {
  std::istringstream words{std::string(text.substr(0, text.find('\n')))};
  std::string name;
  double user = 0, nice = 0, system = 0, idle = 0, waiting = 0, interrupts = 0, soft_interrupts = 0,
         stolen = 0;
  if (!(words >> name >> user >> nice >> system >> idle >> waiting >> interrupts >> soft_interrupts >>
        stolen))
    return {};
  return {user + nice + system + interrupts + soft_interrupts, stolen};
}

double CoreTime::stolen_since(const CoreTime& earlier) const {
  const double lost = stolen - earlier.stolen;
  return lost > 0 && used > earlier.used ? lost / (lost + used - earlier.used) : 0;
}

}  // namespace spikemux::launch
