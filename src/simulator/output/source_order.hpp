// Sorts any number of weights by their source, in bounded memory.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

class SourceOrder {
 public:
  struct Weight {
    SourceId source = 0;
    SourceId target = 0;
    double weight = 0;
  };

  /// More than `rows_in_memory` go through a file without a name in $TMPDIR.
  explicit SourceOrder(std::size_t rows_in_memory = 1 << 20) : rows_in_memory_(rows_in_memory) {}

  void add(const Weight& row);
  /// Gives all rows, those of one source in the order that they came in. It is then empty.
  void drain(const std::function<void(std::span<const Weight>)>& take);

 private:
  /// Some rows of the file, which are sorted.
  struct SortedRange {
    std::uint64_t next = 0;
    std::uint64_t end = 0;
  };

  void sort_rows();
  void spill();
  /// Moves the range's next rows into `room`, and returns those.
  std::span<const Weight> read(SortedRange& range, std::span<Weight> room);
  void merge_ranges(const std::function<void(std::span<const Weight>)>& take);

  std::size_t rows_in_memory_;
  std::vector<Weight> rows_;
  std::vector<SortedRange> ranges_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, &std::fclose};
};

}  // namespace spikemux::sim
