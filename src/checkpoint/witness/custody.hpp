// Rank 0's dealings with a run's witness: which record counts, and who may take it. See journal/witness.md.
// await_witness_call() must follow each call that reaches a witness.
#pragma once

#include <array>
#include <map>

#include "checkpoint/witness/line.hpp"

namespace spikemux::checkpoint {

class Custody {
 public:
  /// What an epoch knows before it asks.
  struct Inquiry {
    std::optional<WitnessName> stored;
    Epoch stored_in = 0;
    bool has_marks = false;  ///< On any disk.
    bool accepts_new_witness = false;
    bool accepts_loss = false;
    bool is_start = true;
    bool offers_run_folder = false;  ///< As the last candidate.

    /// Whether a look that fails refuses the start. Old disks may name a witness that has been replaced.
    bool must_see_all() const { return is_start && !accepts_new_witness && !accepts_loss; }
  };

  /// Whether the epoch's checkpoint may follow that save.
  using Judge = std::function<bool(const NamedSave&)>;

  Custody(Communicator& communicator, const RunOptions& options, RunObserver& observer)
      : communicator_(communicator), options_(options), observer_(observer) {}

  /// Finds the record that speaks for the run, and changes nothing.
  void inquire(const Inquiry& inquiry);
  /// Null if there is none.
  const WitnessRecord* record() const { return found_.seen.speaks() ? &*found_.seen.record : nullptr; }
  /// Whether it was not found where the run had left it, and so may be an old copy.
  bool is_displaced() const { return is_displaced_; }
  /// The address of a witness that should have a record, and has none. Otherwise empty.
  const std::string& lost() const { return lost_; }
  /// Whether the record is no longer as it was found.
  bool has_changed();

  /// Where the epoch is to keep its record. Empty if the run has no witness.
  std::optional<WitnessName> name() const;
  /// For a run that has none.
  void choose(const std::string& address);
  /// As absolute paths.
  std::vector<std::string> candidates() const;

  /// Swaps `own` in, with the save of the record that it replaces. That must have one of these `claims`.
  /// False if the epoch must inquire again.
  bool claim(WitnessRecord own, std::vector<std::uint64_t> claims, const Judge& judge);
  /// After a claim.
  void leave_pointers(Epoch epoch);
  /// False if the claim is lost.
  bool name_save(Epoch epoch, Step step, std::optional<Digest> history, bool has_ended);

 private:
  struct Source {
    WitnessLine* line = nullptr;
    Testimony seen = {};
  };

  Source search(const WitnessName& name, const std::string& given, const Inquiry& inquiry,
                Patience& patience);
  Source trace(WitnessName& name, const std::string& given, const Inquiry& inquiry, Patience& patience);
  std::optional<WitnessRecord> find_pointer(const std::string& given, const Inquiry& inquiry,
                                            Patience& patience);
  Source look(const WitnessName& name, const Inquiry& inquiry, Patience& patience);
  Patience patience(std::string advice = {}) const {
    return {communicator_, Channel::main, observer_, is_start_, std::move(advice)};
  }
  bool take(Source& source, WitnessRecord& own, std::span<const std::uint64_t> claims, const Judge& judge);
  std::uint64_t new_key() const { return communicator_.scheduler().random() | 1; }
  WitnessLine& line_to(const WitnessName& name);

  Communicator& communicator_;
  const RunOptions& options_;
  RunObserver& observer_;
  std::map<std::pair<std::string, std::uint64_t>, WitnessLine> lines_;
  std::uint64_t first_key_ = 0;  // No search begins with that of a move, which may have failed.
  std::uint64_t key_ = 0;
  Source found_;
  Source target_;  // The same, unless the record is to be made or to move.
  bool is_start_ = true;
  bool offers_run_folder_ = false;
  bool is_displaced_ = false;
  std::string lost_;
};

/// Users may share a place, and each must be able to write their own pointers.
std::string pointers_in(const std::string& place);
/// Each place has a pointer twice, since a start that cannot read it is refused.
inline std::array<std::uint64_t, 2> keys_of_pointer(std::uint64_t key) { return {key, ~key}; }

/// Throws InputError if this program cannot.
std::unique_ptr<Witness> open_named(const WitnessOptions& options, const WitnessName& name);

/// Whether a witness's address is a folder.
inline bool is_folder_address(std::string_view address) { return address.find("://") == std::string::npos; }

}  // namespace spikemux::checkpoint
