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

/// The URLs in a list of etcdctl's endpoints. Only an entry that begins with http:// does without TLS.
std::vector<std::string> urls_of_endpoints(std::string_view list);

}  // namespace spikemux::launch
