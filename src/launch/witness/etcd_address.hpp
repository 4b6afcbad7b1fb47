// etcd://HOST[:PORT],.../PREFIX, or etcds:// for TLS.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace spikemux::launch {

struct EtcdAddress {
  /// Throws InputError.
  explicit EtcdAddress(std::string_view address);

  std::string text;
  std::vector<std::string> members;  ///< Each one's URL, without a path.
  std::string prefix;                ///< It begins and ends with a slash.
};

}  // namespace spikemux::launch
