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
    bool is_start = true;
    std::vector<std::uint64_t> claims;  ///< That its processes remember.
    std::vector<Digest> members;
  };

  /// Whether the epoch's checkpoint may follow that save.
  using Judge = std::function<bool(const NamedSave&)>;

  Custody(Communicator& communicator, const RunOptions& options, RunObserver& observer)
      : communicator_(communicator), options_(options), observer_(observer) {}

  /// Reads the records, and changes none. Returns why the epoch may not go on, or nothing.
  std::string inquire(const Inquiry& inquiry);
  /// For a run for which that has found no witness.
  void choose(const std::string& address);

  /// Its address is empty if there is none.
  WitnessName name() const { return {present_.line != nullptr ? present_.line->address() : "", key_}; }
  bool has_record() const { return present_.seen.speaks(); }
  /// The address of a witness that should have a record, and has none. Otherwise empty.
  const std::string& lost() const { return lost_; }
  /// The present witness's, and that of the one from which the run is moving, as far as they speak.
  std::vector<WitnessRecord> records() const;
  /// As absolute paths.
  std::vector<std::string> candidates() const;

  /// Swaps `record` in, with the furthest save that any record names. False if the epoch must inquire again.
  bool claim(WitnessRecord record, const Judge& judge);
  /// False if the claim is lost.
  bool name_save(Epoch epoch, Step step, std::optional<Digest> history, bool has_ended);

 private:
  struct Source {
    WitnessLine* line = nullptr;
    Testimony seen = {};
  };

  WitnessLine& line_to(const std::string& address);
  void find_records(const Inquiry& inquiry);
  Source follow(std::string address, const std::function<Testimony(WitnessLine&)>& read);
  std::string refusal_by_live_run(Source& source, const Inquiry& inquiry);
  bool take(Source& source, WitnessRecord& record, const Judge& judge);
  bool is_own(const WitnessRecord& record) const;

  Communicator& communicator_;
  const RunOptions& options_;
  RunObserver& observer_;
  std::uint64_t key_ = 0;
  std::map<std::pair<std::string, std::uint64_t>, WitnessLine> lines_;
  Source present_;
  Source former_;
  std::string lost_;
  std::vector<std::uint64_t> own_claims_;
};

/// Whether a witness's address is a folder.
inline bool is_folder_address(std::string_view address) { return address.find("://") == std::string::npos; }

}  // namespace spikemux::checkpoint
