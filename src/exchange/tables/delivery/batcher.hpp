// Turns the rows that one worker's spikes reach, of any types, into batches of one type.
#pragma once

#include <span>
#include <vector>

#include "spikemux/exchange.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::tables {

struct RowBatch {
  SynapseType type = 0;
  std::span<const RowSpike> rows;
};

class Batcher {
 public:
  explicit Batcher(SynapseType types);

  /// Drops what is left.
  void restart();

  /// Adds rows to a batcher, which nothing else may touch meanwhile.
  class Appender {
   public:
    Appender(Batcher& batcher, std::size_t most_rows) : batcher_(batcher), size_(batcher.size_) {
      if (size_ + most_rows > batcher.rows_.size()) batcher.grow(size_ + most_rows);
      rows_ = batcher.rows_.data();
      types_ = batcher.row_types_.data();
    }
    Appender(const Appender&) = delete;
    Appender& operator=(const Appender&) = delete;
    ~Appender() {
      batcher_.size_ = size_;
      batcher_.deliveries_ += deliveries_;
    }

    /// Leaves out a row that is empty.
    void add(SynapseType type, const Row& row, Step step) {
      RowSpike& added = rows_[size_];
      added.first = row.first;
      added.count = row.count;
      added.id = row.id;
      added.source = row.source;
      added.step = step;
      types_[size_] = static_cast<std::uint16_t>(type);
      size_ += row.count > 0 ? 1 : 0;
      deliveries_ += row.count;
    }

   private:
    Batcher& batcher_;
    RowSpike* rows_;
    std::uint16_t* types_;
    std::size_t size_;
    std::uint64_t deliveries_ = 0;
  };

  /// Whether there are enough rows for long batches.
  bool full() const { return size_ >= enough_rows_; }
  /// Ends the adding. The rows of one type keep their order.
  void sort_by_type();
  /// Without rows once all are used. Valid until the next restart().
  RowBatch next();

  std::uint64_t deliveries() const { return deliveries_; }
  std::size_t bytes() const;
  /// About what bytes() comes to with so many rows an interval.
  static double bytes_for(SynapseType types, double rows);

 private:
  void grow(std::size_t rows);

  std::size_t enough_rows_;
  std::size_t size_ = 0;
  std::vector<RowSpike> rows_;
  std::vector<std::uint16_t> row_types_;
  std::vector<RowSpike> sorted_;
  std::vector<std::uint16_t> types_;  // those among the rows
  LargeArray<std::uint32_t> ends_;    // by type: where its rows end; 0 for the others
  std::size_t next_type_ = 0;
  std::size_t next_row_ = 0;
  std::uint64_t deliveries_ = 0;
};

}  // namespace spikemux::tables
