// A title of two words in a header that is split at spaces, or an empty field or title that is not counted,
// makes up for row names that have no title, and the columns before it shift. Only the rows can show that
// this is not so.
#pragma once

#include <map>
#include <unordered_set>

#include "launch/conversion/edges/edge_table.hpp"

namespace spikemux::conversion {

class RowNameCheck {
 public:
  RowNameCheck(const EdgeTable& table, double neurons) : table_(table), neurons_(neurons) {}

  /// For the table's latest row.
  void note_row(const EdgeTable::Row& row);
  /// After the last row: refuses the file if the rows of a header bear both readings.
  void finish() const;

 private:
  struct Doubt {
    std::uint64_t line = 0;
    std::vector<std::size_t> joints;  ///< The last title that would shift, for each other reading.
    bool is_of_words = false;
  };

  void read_header();
  bool fits(std::size_t joint, const EdgeTable::Row& row) const;

  const EdgeTable& table_;
  double neurons_;
  std::uint64_t header_line_ = 0;
  std::map<std::vector<std::string>, Doubt> doubts_;  ///< By the titles, which joined files repeat.
  Doubt* doubt_ = nullptr;
  std::unordered_set<std::size_t> names_;  ///< Hashed, since the latest header.
};

}  // namespace spikemux::conversion
