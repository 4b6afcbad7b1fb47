// Delivery by deadline: a spike's synapses with long delays need not hold up the next interval.
//
// An application that sorts each row by delay reads only the synapses whose input arrives in the next
// interval, and keeps the rest of the row here. Its visitor's catch_up() reads on while the next exchange is
// under way.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "spikemux/row.hpp"

namespace spikemux {

/// One worker's unread ends of rows.
class LaterRows {
 public:
  struct Batch {
    SynapseType type = 0;
    Step read_through = 0;  ///< All synapses of these rows whose input arrives after this step are unread.
    std::span<const RowSpike> rows;
  };

  /// `most_rows` bounds the memory that a burst takes.
  explicit LaterRows(std::size_t most_rows) : most_rows_(most_rows) {}

  bool empty() const { return size_ == 0; }
  /// If not, the application should read so many new rows whole.
  bool has_room(std::size_t rows) const { return size_ + rows <= most_rows_; }
  /// Copies the rows. They keep their order, so rows that came by ascending address are read that way again.
  void keep(const Batch& batch);
  /// Takes out some rows whose input may arrive by `deadline`, or none if there are no more. They are valid
  /// until the next call of take_due() or clear().
  Batch take_due(Step deadline);
  void clear();

  std::size_t bytes() const;

 private:
  struct Run {
    SynapseType type;
    std::size_t end;
  };
  struct List {
    std::vector<RowSpike> rows;
    std::vector<Run> runs;
  };

  std::size_t most_rows_;
  std::size_t size_ = 0;
  std::map<Step, List> lists_;  // by the step that they were read through
  std::vector<List> spare_;

  // The list that is being taken out.
  List due_;
  Step due_read_through_ = 0;
  std::size_t next_run_ = 0;
  std::size_t next_row_ = 0;
};

}  // namespace spikemux
