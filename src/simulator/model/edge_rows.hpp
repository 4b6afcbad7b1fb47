// The rows of an edge file, and the binary form in which a run keeps them: see docs/builders/formats.md.
#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "simulator/model/byte_range.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {

/// As its file gives it: with the ids that users see, and before any gain or rounding.
struct EdgeRow {
  std::uint32_t source = 0;
  std::uint32_t target = 0;
  double weight = 0;
  double delay_ms = 0;
};

using TakeRow = std::function<void(const EdgeRow&)>;
/// Calls `take` with each row of a file, or of a part of it, in their order. Throws InputError.
using EdgeRowReader = std::function<void(const std::filesystem::path& file, std::optional<ByteRange> part,
                                         const TakeRow& take)>;

/// Whether the file begins as the binary form does, which no text can.
bool has_binary_rows(const std::filesystem::path& file);

/// The EdgeRowReader of the binary form. A `part` consists of whole tables. No damaged row is passed on.
void read_binary_rows(const std::filesystem::path& file, std::optional<ByteRange> part, const TakeRow& take);

/// Writes one table after another. Throws DiskError. Nothing is synced.
class BinaryRowWriter {
 public:
  explicit BinaryRowWriter(std::filesystem::path file);

  void add(const EdgeRow& row);
  /// Writes the table out, and returns the part of the file that it is.
  ByteRange end_table();

 private:
  void write_block();
  void write(ByteView bytes);

  std::filesystem::path file_;
  std::ofstream stream_;
  std::vector<EdgeRow> block_;
  ByteRange table_;
  Digest checksum_ = 0;
};

}  // namespace spikemux::sim
