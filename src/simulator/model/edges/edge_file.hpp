// Streams the rows of a from_file projection.
#pragma once

#include <functional>
#include <span>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

struct Edge {
  SourceId source = 0;
  SourceId target = 0;
  double weight = 0;  ///< Times the gain. Rounded to float32, unless it stays a double.
  Step delay = 0;
};

/// Calls `take` with batches of rows, in the file's order. Memory does not grow with the file. Throws
/// InputError, at the latest after the last batch, if the file has changed since the model was loaded.
void read_edges(const Model& model, const Projection& projection,
                const std::function<void(std::span<const Edge>)>& take);

/// The rows as they stand in a file, which is either binary or text. `read_text` may be empty.
void read_edge_rows(const std::filesystem::path& file, std::optional<ByteRange> part,
                    const EdgeRowReader& read_text, const TakeRow& take);

struct RowCount {
  std::filesystem::path file;
  std::uint64_t rows = 0;

  std::string text() const;
};

/// One for each edge file. Rows that several projections read count once.
std::vector<RowCount> count_edge_rows(const Model& model);

/// Checks every row of `projection.file.path`, and fills in the rest of `file`, `sources` and `targets`.
void survey_edges(const Model& model, Projection& projection);

}  // namespace spikemux::sim
