// The binary form of weights and traces: a line of JSON that names the columns, and then rows of equal size.
#pragma once

#include <cstring>
#include <string>
#include <vector>

#include "simulator/output/destination.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

/// Of the binary form of spikes too.
constexpr int binary_version = 1;

/// The names of a row's values, in their order.
struct Columns {
  std::string csv_header() const;

  std::vector<std::string_view> ids;    ///< Of neurons and ports, as uint32.
  std::vector<std::string_view> reals;  ///< As float64.
};

class BinaryTable {
 public:
  /// Writes the first line.
  BinaryTable(OutputStream& out, const Columns& columns);

  BinaryTable& id(std::uint32_t id) { return put(id); }
  BinaryTable& real(double value) { return put(value); }

 private:
  template <class Value>
  BinaryTable& put(Value value) {
    char* at = out_.room(sizeof value);
    std::memcpy(at, &value, sizeof value);
    out_.filled_to(at + sizeof value);
    return *this;
  }

  OutputStream& out_;
};

}  // namespace spikemux::sim
