// Rank 0's dealings with a run's witness: which record counts, and who may take it. See journal/witness.md.
#pragma once

#include <map>

#include "checkpoint/witness/line.hpp"

namespace spikemux::checkpoint {

class Custody {
 public:
  /// What an epoch knows before it asks.
  struct Inquiry {
    std::optional<WitnessName> stored;
    bool has_several_disks = false;  ///< Now, or in its newest mark.
    bool accepts_new_witness = false;
    std::vector<std::uint64_t> claims;  ///< That its processes remember. With none, it is a start.
    std::vector<Digest> members;
  };

  /// Why an epoch may not go on from a checkpoint, or nothing.
  using Objection = std::function<std::string(const NamedSave&)>;

  Custody(Communicator& communicator, const RunOptions& options, RunObserver& observer)
      : communicator_(communicator), options_(options), observer_(observer) {}

  /// Reads the records, and changes none. Returns why the epoch may not go on, or nothing.
  std::string inquire(const Inquiry& inquiry);
  /// For a run for which that has found no witness.
  void choose(const std::string& address);

  /// Its address is empty if there is none.
  WitnessName name() const { return {present_.line != nullptr ? present_.line->address() : "", key_}; }
  bool has_record() const { return present_.seen.speaks(); }
  bool is_lost() const { return is_lost_; }
  /// The present witness's, and that of the one from which the run is moving, as far as they speak.
  std::vector<WitnessRecord> records() const;
  /// As absolute paths.
  std::vector<std::string> candidates() const;

  /// Swaps `record` in, with the furthest save that any record names. Returns as inquire() does.
  std::string claim(WitnessRecord record, const Objection& objection);
  void name_save(Epoch epoch, Step step, std::optional<Digest> history, bool has_ended);

 private:
  struct Source {
    WitnessLine* line = nullptr;
    Testimony seen = {};
  };

  WitnessLine& line_to(const std::string& address);
  std::string find_records(const Inquiry& inquiry, Patience& patience);
  std::string refusal_by_live_run(Source& source, const Inquiry& inquiry);
  std::string take(Source& source, WitnessRecord& record, const Objection& objection);
  bool is_own(const WitnessRecord& record) const;

  Communicator& communicator_;
  const RunOptions& options_;
  RunObserver& observer_;
  std::uint64_t key_ = 0;
  std::map<std::pair<std::string, std::uint64_t>, WitnessLine> lines_;
  Source present_;
  Source former_;
  bool is_lost_ = false;
  std::vector<std::uint64_t> own_claims_;
};

/// Whether a witness's address is a folder.
inline bool is_folder_address(std::string_view address) { return address.find("://") == std::string::npos; }

}  // namespace spikemux::checkpoint
