#include "checkpoint/failure.hpp"

#include "checkpoint/sealed_file.hpp"
#include "spikemux/run.hpp"

namespace spikemux {

int exit_status_of(const std::exception& error) {
  if (const auto* aborted = dynamic_cast<const PeerAborted*>(&error)) return aborted->code;
  if (dynamic_cast<const InputError*>(&error) != nullptr) return 2;
  return dynamic_cast<const Fault*>(&error) != nullptr ? 3 : 1;
}

std::exception_ptr checkpoint::unless_overtaken(const Context& context, const std::exception_ptr& error) try {
  try {
    std::rethrow_exception(error);
  } catch (const DiskError&) {
    if (newest_epochs_in(context.disk, context.folder).named <= context.epoch) return error;
  }
  context.communicator.end_epoch();
  return std::make_exception_ptr(EpochEnded("a later epoch has begun in the folder"));
} catch (...) {  // another kind of error, or a disk that cannot even be listed
  return error;
}

void checkpoint::spread_failure(Communicator& communicator, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const EpochEnded&) {
  } catch (const PeerAborted&) {
  } catch (const Damage&) {
    communicator.end_epoch();
  } catch (const std::exception& cause) {
    communicator.abort(exit_status_of(cause), cause.what());
  } catch (...) {
    communicator.abort(1, "an exception of unknown type");
  }
}

}  // namespace spikemux
